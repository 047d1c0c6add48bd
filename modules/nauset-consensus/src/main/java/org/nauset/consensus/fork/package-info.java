/**
 * Fork proofs, muting and certified alerts.
 *
 * <p>Muting closes the forker's connections. It later gets only the proof, so that it learns of its muting. Each peer
 * gets the proof, the parent lists of the newest own units and the forker's recent variants in one write, and waits for
 * that before it fetches. Without a quota, an alert leaves at once and the variants follow its certificate, which costs
 * one more round trip.
 *
 * <p>A quota admits one unit per round and 4 n others. Since its start, a validator signs at most 4 n variants beyond
 * one per round and alert. No quota opens during a recovery.
 */
@NullMarked
package org.nauset.consensus.fork;

import org.jspecify.annotations.NullMarked;
