/**
 * The invariants of a simulated cluster. This list also has those that other packages check, by the name in the failure
 * message. A phrase such as "At every step" applies until the next one.
 *
 * <ul>
 *   <li><b>At every step.</b> agreement: All certified blocks, and all honest checkpoint shares, have one header per
 *       height. No share is above its epoch's last height.
 *   <li>no_equivocation: No honest validator sends two units for a round, across restarts.
 *   <li>valid_signatures: Every envelope in an honest unit is validly signed under the keys of the unit's epoch.
 *   <li>durable_admission: No validator admits its own unit before it is durable.
 *   <li>stored_before_skipped: No honest validator passes a height that no honest validator has stored.
 *   <li>durable_snapshot: A validator restarts at or above the snapshot height that it has claimed, unless it lost
 *       synced data.
 *   <li>header_chain, valid_block, valid_batch, ascending_heights: Blocks link, match their checkpoints, and order no
 *       unit twice.
 *   <li>no_forgery, unique_identity, gap_free_positions, gap_free_ordinals: Every entry was signed, appears once, and
 *       leaves no gap.
 *   <li>enrolled_gateway, permanent_revocation, sequence_window, ordered_envelope, true_outcome: The rules for skipping
 *       an instruction hold, and outcomes are reported truthfully.
 *   <li>true_expiry: An instruction with a deadline expires exactly if its block's time is later.
 *   <li>current_format, current_session, session_start: Only envelopes of the epoch's format and the gateway's session
 *       add entries, and a session starts above every final number.
 *   <li>true_staleness: An entry of a checked session is stale exactly if a reference implementation rejects it.
 *   <li>true_delivery, inbox_root, key_directory: Undeliverable entries and both header digests equal those of a
 *       reference implementation.
 *   <li>complete_inbox, true_inbox_watermark: Each member has a reader, to which any validator may omit, repeat,
 *       reorder or withhold entries. It accepts exactly the reference inbox, and no watermark passes an unread entry.
 *   <li>true_inbox_reply, progress_inbox: An unaltered reply verifies, and PRUNED names the true first ordinal. After
 *       the faults, a new reader gets every entry that an honest validator stores.
 *   <li>approved_change, removed_member: Only an approved and uncancelled change starts, and its approvals never apply
 *       again. A removed member's only entries revoke its clients.
 *   <li>true_gateway_outcome: A gateway signs only what submit has accepted, delivers each receipt once and in order,
 *       reports the outcome that the chain has, and closes only for a true cause.
 *   <li>durable_one_entry, durable_true_entry: An idempotency key has at most one entry within its retention, which a
 *       caller has requested.
 *   <li>durable_true_answer, durable_no_false_exit: Every final answer describes the key's entry. Every refusal and
 *       exit has an injected cause.
 *   <li>no_honest_muting, valid_frames, no_exception: Only an injected storage fault stops an honest validator.
 *   <li>returned_envelopes: No own unit's envelopes stay open when a later unit's are queued again.
 *   <li>block_time: Both bounds on block time hold, each as long as its assumption has held. The lower one counts from
 *       the signing of each envelope.
 *   <li>no_false_pruned: A validator with an object store gives up no height. It is checked every 100 ms.
 *   <li>bounded_memory: Retained units and pending bytes stay within their limits.
 *   <li>available_payload: Before an honest validator confirms a staged payload, enough honest ones for a quorum with
 *       the liars have voted as its holders.
 *   <li>confirmed_parents: While an honest validator demands staging, it links no large unit of a liar that no honest
 *       validator has confirmed.
 *   <li>bounded_staging, bounded_log: One creator's staged payloads in memory, and the liars' unconfirmed units in the
 *       log, stay within what the windows permit.
 *   <li><b>When the faults end.</b> kept_blocks: A validator with an archive or without retention still has every block
 *       that it stored durably, unless an injected fault destroyed a copy.
 *   <li><b>Within 180 s per change.</b> progress_change: Every planned epoch starts. Members cancel a change that a
 *       faulty recipient blocks, and name it absent.
 *   <li><b>Within 120 s after that.</b> progress_active, progress_signing, progress_height: Every honest validator is
 *       ACTIVE, signs and certifies new blocks.
 *   <li>progress_finality, progress_outcomes: Every instruction has an outcome at its gateway; every accepted envelope
 *       has an outcome.
 *   <li>progress_gateway: While all validators are ACTIVE, a waiting gateway gets an outcome within 40 rounds or 20 s,
 *       whichever is longer.
 *   <li>progress_muting: A forker that any honest validator has muted, or whose fork was ordered, is muted by all.
 *   <li>progress_shares, progress_erasure: Every honest recipient keeps the dealings that it has acknowledged, votes,
 *       and has erased its earlier secrets.
 *   <li>progress_retirement, progress_revocation: Removed validators know it, and their members' clients are revoked.
 *   <li>progress_backfill: Backfill ends, whatever liars claim.
 *   <li><b>Within 180 s more.</b> durable_progress: Every call to a durable gateway has a final answer. An intact
 *       journal decides its accepted keys without further calls.
 *   <li><b>Within 120 s more.</b> repaired_history: Every data and archive directory that should hold a *recoverable*
 *       block has an intact copy, as read offline.
 *   <li>complete_bucket, true_claims: An object store has every block of its archive's directory, and a validator claims only
 *       blocks that it can read. All stores then fail for 15 s, after which true_claims must hold, and the cluster recovers again.
 *   <li>durable_blocks, archive_indexes: Every validator serves the recoverable blocks that it retains, and its indexes
 *       find their entries.
 * </ul>
 *
 * <p>A block is recoverable if a running honest validator has an intact copy, also one that has just been removed. It
 * also is if kept_blocks requires one to have it. So a store that discards the last copy fails too.
 */
@NullMarked
package org.nauset.simulator.check;

import org.jspecify.annotations.NullMarked;
