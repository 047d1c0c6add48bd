package org.nauset.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ViolationLogTest {
    @Test
    void manyViolationsOfOneKindHideNoOtherKind() {
        ViolationLog shard = new ViolationLog();
        ViolationLog merged = new ViolationLog();
        for (int index = 0; index < 1000; index++) {
            shard.addViolation("gateway=%d has digest=%x", index, index * 0x1abcdefL);
            merged.addViolation("the report of validator=%d is missing", index);
        }
        shard.addViolation("gateway=%d has lost an entry", 7);

        merged.addViolations(shard.getViolations());

        assertThat(merged.getViolations().count()).isEqualTo(2001);
        assertThat(merged.getViolations().descriptions()).hasSize(41).contains("gateway=7 has lost an entry");
    }
}
