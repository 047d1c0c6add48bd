package org.nauset.consensus.epoch;

import java.util.function.Function;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.genesis.Committee;

/** What the sessions of all epochs share. */
record RunnerContext(
        int ownMemberIndex,
        Function<Committee, CoreSettings> settings,
        EpochSecrets secrets,
        StoredProofs proofs,
        Ledger ledger,
        RegistrationFilter envelopes,
        PeerDirectory directory,
        RunnerPorts ports) {}
