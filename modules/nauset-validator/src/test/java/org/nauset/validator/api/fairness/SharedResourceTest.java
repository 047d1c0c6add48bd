package org.nauset.validator.api.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Digest;
import org.nauset.validator.api.fairness.SharedResource.Allocation;

final class SharedResourceTest {
    private final Set<Account> revokedAccounts = new HashSet<>();
    private final List<Account> evictedAccounts = new ArrayList<>();
    private final Set<Account> idleAccounts = new HashSet<>();
    private SharedResource resource = createResource(12);

    static Account createAccount(int memberIndex, int keyIndex) {
        return new Account(memberIndex, new Digest(keyIndex, 0, 0, 0));
    }

    @Test
    void convergesToMaxMinSharesWhateverTheKeyCounts() {
        for (int keyIndex = 0; keyIndex < 20; keyIndex++) {
            tryAllocate(0, keyIndex, 1);
        }
        assertThat(resource.getAmount(0)).isEqualTo(12);
        assertThat(evictedAccounts).isEmpty();

        tryAllocate(2, 0, 2);
        for (int count = 0; count < 20; count++) {
            tryAllocate(1, 0, 1);
        }

        assertThat(List.of(resource.getAmount(0), resource.getAmount(1), resource.getAmount(2)))
                .containsExactly(5L, 5L, 2L);
        assertThat(evictedAccounts).hasSize(7).allMatch(account -> account.memberIndex() == 0);
    }

    @Test
    void evictsTheLargestKeyOfAMemberInsteadOfTheOneThatGrows() {
        tryAllocate(0, 0, 9);
        Allocation small = Objects.requireNonNull(tryAllocate(0, 1, 1));

        small.setAmount(4);

        assertThat(evictedAccounts).containsExactly(createAccount(0, 0));
        small.release();
        small.setAmount(3);
        assertThat(resource.getAmount(0)).isZero();
    }

    @Test
    void evictsAKeyThatWasRevokedAfterItsAllocationBeforeALargerOne() {
        tryAllocate(0, 0, 9);
        tryAllocate(0, 1, 3);
        revokedAccounts.add(createAccount(0, 1));

        assertThat(tryAllocate(0, 0, 1)).isNotNull();
        assertThat(tryAllocate(0, 1, 3)).isNull();
        assertThat(evictedAccounts).containsExactly(createAccount(0, 1));
    }

    @Test
    void refusesAKeyAtItsOwnLimit() {
        assertThat(tryAllocate(0, 0, 10)).isNotNull();
        assertThat(tryAllocate(0, 0, 1)).isNull();
        assertThat(tryAllocate(0, 1, 1)).isNotNull();
    }

    @Test
    void evictsTheOldestIdleOneOfEqualHoldersOrElseRefuses() {
        resource = createResource(3);
        tryAllocate(0, 3, 1);
        Allocation first = Objects.requireNonNull(tryAllocate(0, 0, 1));
        tryAllocate(0, 1, 1);
        first.resetAge();
        assertThat(tryAllocate(0, 2, 1)).isNull();
        idleAccounts.addAll(List.of(createAccount(0, 0), createAccount(0, 1)));

        assertThat(tryAllocate(0, 2, 1)).isNotNull();
        assertThat(evictedAccounts).containsExactly(createAccount(0, 1));
    }

    private SharedResource createResource(long capacity) {
        return new SharedResource(new SharedResource.Limits(capacity, 10), revokedAccounts::contains);
    }

    private @Nullable Allocation tryAllocate(int memberIndex, int keyIndex, long amount) {
        Account account = createAccount(memberIndex, keyIndex);
        return resource.tryAllocate(
                account, amount, () -> idleAccounts.contains(account), () -> evictedAccounts.add(account));
    }
}
