package org.nauset.consensus.collection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SlotTableTest {
    private final SlotTable<String> table = new SlotTable<>(4);

    @Test
    void roundsWithOneCacheIndexKeepTheirOwnValues() {
        table.addValue(1, 0, "first");
        table.addValue(1025, 0, "second");

        assertThat(table.getValues(1, 0)).containsExactly("first");
        assertThat(table.getValues(1025, 0)).containsExactly("second");
        assertThat(table.getValues(2049, 0)).isEmpty();
    }

    @Test
    void removedRowsLeaveTheCache() {
        table.addValue(1, 0, "first");
        table.removeValue(1, 0, "first");
        table.addValue(1, 2, "second");
        assertThat(table.getValues(1, 2)).containsExactly("second");

        assertThat(table.removeBelow(2)).containsExactly("second");
        assertThat(table.getValues(1, 2)).isEmpty();
    }
}
