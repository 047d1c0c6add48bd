/**
 * The faults of a seeded run. Each seed enables a random subset. They overlap, and all end at one moment. Each item
 * ends with what it may affect.
 *
 * <ul>
 *   <li>Kill, pause, power loss (also just after a unit is sent, during recovery, and of all validators after any step
 *       of a change), full disk, slow disk, clock skew. (Any set of validators.)
 *   <li>Partition (closed or stalled connections), one-way partition, stalled links, slow links, connection resets,
 *       message loss, an outage of the bulk lane alone. (Any set of links.)
 *   <li>Crashes, freezes, clock steps, lost and later released envelopes; failed commits; restored, lost, damaged and
 *       concurrently used journals; another request secret; pruned receipts; revocation. (Durable gateways. Sometimes
 *       the active instance stays cut off for good.)
 *   <li>Registrations under a member key that the running change replaces or removes. (Not counted as a fault.)
 *   <li>Outages and failed calls of remote validator keys. (All honest validators.)
 *   <li>A full key directory. (Any set of validators.)
 *   <li>Kills of recipients while a change is preparing, until the faults end. (f members and any newcomers.)
 *   <li>A retired validator is stopped for good as soon as it reports that it may be wiped, also after the faults have
 *       ended. (Not counted as a fault.)
 *   <li>Read errors; a flipped byte in old data or in the archive; a wiped, full, hung or unreadable archive. (Any set
 *       of validators.)
 *   <li>In every eighth seed: lost, flipped and unreadable objects; an object store that is absent, fails all reads or random requests,
 *       or hides its objects. (Any set of validators.)
 *   <li>Wipe, also of an absent member or with an old copy of the key directory; rollback to a backup, flipped byte
 *       anywhere in the data directory. (Within the fault budget.)
 *   <li>Permanent stop. (Within the fault budget.)
 *   <li>The lying actions, alone or mixed; half of them never end. (Within the fault budget.)
 *   <li>Liars that aim at fetching: false heights, slow empty replies, units that stay pending, and withheld shares
 *       while one honest validator is cut off. (f validators.)
 *   <li>Corrupted, withheld and second dealings from liars. (Within the fault budget.)
 *   <li>Mutated and replayed messages, and validly signed mutations of units, from liars. (Within the fault budget.)
 * </ul>
 *
 * <p>The fault budget is f in every past, current and approved committee. It counts liars, absent and stopped
 * validators, those with old keys, those with such a flipped byte, and those that have not signed since a wipe or
 * rollback. A rollback of the data directory may stay unmarked. One that includes the signed round in the key directory
 * may only if f + 1 honest peers hold a newer unit. Members approve a change without regard to lost signing records. In
 * half of the seeds the budget is used up at the end, which leaves exactly q validators.
 */
@NullMarked
package org.nauset.simulator.fault;

import org.jspecify.annotations.NullMarked;
