package org.nauset.validator.api;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.validator.api.fairness.SharedResource.Allocation;

/** An amount that is usually zero, and then has no allocation and takes no shared lock. */
final class BufferCharge {
    private final Supplier<Allocation> allocator;
    private @Nullable Allocation allocation;

    BufferCharge(Supplier<Allocation> allocator) {
        this.allocator = allocator;
    }

    void setAmount(long sizeBytes) {
        if (sizeBytes > 0) {
            if (allocation == null) {
                allocation = allocator.get();
            }
            allocation.setAmount(sizeBytes);
        } else if (allocation != null) {
            allocation.release();
            allocation = null;
        }
    }
}
