package org.nauset.client.internal.routing;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;

/** The validators of one epoch, and the order in which a client tries them. Only {@link #listHolders} has the absent ones. Immutable. */
public final class ValidatorDirectory {
    private final Committee committee;
    private final List<Integer> preferredValidators;
    private final boolean usesObserver;

    public ValidatorDirectory(Committee committee, List<Integer> preferredValidators) {
        this(committee, preferredValidators, false);
    }

    public ValidatorDirectory(Committee committee, List<Integer> preferredValidators, boolean usesObserver) {
        this.usesObserver = usesObserver;
        this.committee = committee;
        this.preferredValidators = preferredValidators.stream()
                .distinct()
                .filter(this::hasValidator)
                .toList();
    }

    public Committee getCommittee() {
        return committee;
    }

    /** True if an observer is the only server. Its replies count towards no threshold of the committee. */
    public boolean usesObserver() {
        return usesObserver;
    }

    public boolean hasValidator(int validatorIndex) {
        return committee.findRecipient(validatorIndex) != null;
    }

    /** Whether a connection that was opened in the epoch of previous has the right address and key in this one. */
    public boolean isUnchanged(int validatorIndex, ValidatorDirectory previous) {
        Member member = committee.findRecipient(validatorIndex);
        Member previousMember = previous.committee.findMember(validatorIndex);
        return member != null
                && previousMember != null
                && member.validatorPublicKey().equals(previousMember.validatorPublicKey())
                && member.clientAddress().equals(previousMember.clientAddress());
    }

    /** The configured validators, or else the member's own. Empty if this epoch has none of them. */
    public List<Integer> listPreferred(int memberIndex) {
        return preferredValidators.isEmpty() && hasValidator(memberIndex) ? List.of(memberIndex) : preferredValidators;
    }

    /** All validators: the preferred ones, then the others in random order. */
    public List<Integer> listValidators(int memberIndex, Random random) {
        if (usesObserver) {
            return List.of(Member.OBSERVER_INDEX);
        }
        List<Integer> preferred = listPreferred(memberIndex);
        List<Integer> validators = new ArrayList<>(preferred);
        committee.listRecipients().stream()
                .map(Member::memberIndex)
                .filter(index -> !preferred.contains(index))
                .forEach(validators::add);
        Collections.shuffle(validators.subList(preferred.size(), validators.size()), random);
        return validators;
    }

    /** Every validator that may hold history: {@link #listValidators}, then the absent ones, which follow the blocks if they run. */
    public List<Integer> listHolders(int memberIndex, Random random) {
        List<Integer> holders = new ArrayList<>(listValidators(memberIndex, random));
        if (!usesObserver) {
            committee.members().stream()
                    .filter(Member::isAbsent)
                    .map(Member::memberIndex)
                    .forEach(holders::add);
        }
        return holders;
    }

    /** The validator with the next higher index, or else the one with the lowest. */
    public int findSuccessor(int validatorIndex) {
        List<Integer> indexes = Lists.transform(committee.listRecipients(), Member::memberIndex);
        return indexes.stream()
                .filter(index -> index > validatorIndex)
                .findFirst()
                .orElse(indexes.get(0));
    }
}
