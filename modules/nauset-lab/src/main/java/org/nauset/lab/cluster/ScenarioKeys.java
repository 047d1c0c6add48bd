package org.nauset.lab.cluster;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Member;
import org.nauset.simulator.scenario.MembershipPlan;

/** The keys of added members and of replacements. Every host derives them from the prepared secrets, without a coordinator. */
public record ScenarioKeys(DealtCluster cluster, MembershipPlan membership) {
    /** The validator's key after the first changeCount reconfigurations. */
    public Bytes getValidatorSeed(int memberIndex, int changeCount) {
        for (int count = changeCount; count > 0; count--) {
            if (membership.reconfigurations().get(count - 1).validators().contains(memberIndex)) {
                return deriveSeed("replacement-" + count, memberIndex);
            }
        }
        return memberIndex < membership.initialCount()
                ? cluster.memberSecrets().get(memberIndex).validatorSeed()
                : deriveSeed("validator", memberIndex);
    }

    public SigningKey createValidatorKey(int memberIndex, int changeCount) {
        return Ed25519Keys.createSigningKey(
                getValidatorSeed(memberIndex, changeCount).toByteArray());
    }

    public SigningKey createMemberKey(int memberIndex) {
        Bytes seed = memberIndex < membership.initialCount()
                ? cluster.memberSecrets().get(memberIndex).memberSeed()
                : deriveSeed("member", memberIndex);
        return Ed25519Keys.createSigningKey(seed.toByteArray());
    }

    /** The key whose public key member lists. */
    public SigningKey findValidatorKey(Member member) {
        return IntStream.rangeClosed(0, membership.reconfigurations().size())
                .mapToObj(changeCount -> createValidatorKey(member.memberIndex(), changeCount))
                .filter(key -> Bytes.wrap(key.getPublicKey()).equals(member.validatorPublicKey()))
                .findFirst()
                .orElseThrow();
    }

    private Bytes deriveSeed(String purpose, int memberIndex) {
        return Bytes.wrap(Hashing.hmacSha256(cluster.getReaderSeed().toByteArray())
                .hashString(purpose + "/" + memberIndex, StandardCharsets.UTF_8)
                .asBytes());
    }
}
