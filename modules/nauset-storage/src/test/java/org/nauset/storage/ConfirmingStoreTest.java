package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.storage.object.ConfirmingStore;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectReadException;

class ConfirmingStoreTest {
    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final ConfirmingStore store = new ConfirmingStore(objects, () -> List.of("small"));

    ConfirmingStoreTest() {
        objects.objects.put("small", new byte[10]);
        objects.objects.put("large", new byte[1000]);
    }

    @Test
    void storeThatIsTooSlowForALargeRangeHasNoDamage() {
        objects.maxReplyBytes = 100;

        assertThatThrownBy(() -> store.readRange("large", 0, 1000)).isInstanceOf(ObjectReadException.class);
    }

    @Test
    void objectThatFailsAtTheReferencesSizeIsDamaged() {
        objects.unreadableKeys.add("large");

        assertThatThrownBy(() -> store.readRange("large", 0, 1000)).isInstanceOf(ObjectDamageException.class);
    }
}
