package org.nauset.simulator.crypto;

import java.util.ArrayList;
import java.util.List;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.protocol.crypto.DealtKeys;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.GenesisMember;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.simulator.engine.SeededRandom;

/**
 * A genesis and all of its secret keys.
 *
 * @param gatewayKeys in the order of the genesis's initial clients
 */
public record ClusterKeys(
        SignatureSuite suite,
        Genesis genesis,
        ClusterContext clusterContext,
        List<ValidatorKeys> validatorKeys,
        List<SigningKey> memberKeys,
        List<SigningKey> gatewayKeys,
        List<SharePair> genesisShares) {

    public static final long GENESIS_TIMESTAMP_MILLIS = 1_800_000_000_000L;

    /** Gateway g belongs to member g mod validatorCount. */
    public static ClusterKeys dealCluster(
            SignatureSuite suite,
            int protocolVersion,
            ProtocolParameters parameters,
            int validatorCount,
            int gatewayCount,
            SeededRandom random) {
        DealtKeys beacon = suite.dealKeys(Genesis.computeFaultBound(validatorCount) + 1, validatorCount, random);
        DealtKeys checkpoint = suite.dealKeys(Genesis.computeQuorumSize(validatorCount), validatorCount, random);
        List<ValidatorKeys> validatorKeys = new ArrayList<>();
        List<SigningKey> memberKeys = new ArrayList<>();
        List<GenesisMember> members = new ArrayList<>();
        List<SharePair> genesisShares = new ArrayList<>();
        for (int index = 0; index < validatorCount; index++) {
            validatorKeys.add(new ValidatorKeys(
                    suite.generateSigningKey(random),
                    suite.createShareKey(beacon.secretShares().get(index)),
                    suite.createShareKey(checkpoint.secretShares().get(index))));
            genesisShares.add(new SharePair(
                    Bytes.wrap(beacon.secretShares().get(index)),
                    Bytes.wrap(checkpoint.secretShares().get(index))));
            memberKeys.add(suite.generateSigningKey(random));
            members.add(new GenesisMember(
                    "member-" + index,
                    "",
                    "",
                    Bytes.wrap(validatorKeys.getLast().validatorKey().getPublicKey()),
                    Bytes.wrap(memberKeys.getLast().getPublicKey()),
                    Bytes.wrap(beacon.sharePublicKeys().get(index)),
                    Bytes.wrap(checkpoint.sharePublicKeys().get(index))));
        }
        List<SigningKey> gatewayKeys = new ArrayList<>();
        List<ClientIdentity> gateways = new ArrayList<>();
        for (int index = 0; index < gatewayCount; index++) {
            gatewayKeys.add(suite.generateSigningKey(random));
            gateways.add(new ClientIdentity(
                    ClientRole.GATEWAY,
                    index % validatorCount,
                    Bytes.wrap(gatewayKeys.getLast().getPublicKey())));
        }
        Genesis genesis = new Genesis(
                protocolVersion,
                GENESIS_TIMESTAMP_MILLIS,
                true,
                parameters,
                members,
                Bytes.wrap(beacon.groupPublicKey()),
                Bytes.wrap(checkpoint.groupPublicKey()),
                gateways);
        return new ClusterKeys(
                suite,
                genesis,
                new ClusterContext(genesis, suite.createSchemes()),
                validatorKeys,
                memberKeys,
                gatewayKeys,
                genesisShares);
    }

    public Genesis getGenesis() {
        return genesis;
    }
}
