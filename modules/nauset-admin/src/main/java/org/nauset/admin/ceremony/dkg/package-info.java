/**
 * Distributed key generation: Joint-Feldman with publicly verifiable complaints. No I/O.
 *
 * <p>Each dealer commits to a random polynomial in G2, and encrypts one value of it to each member with HPKE (X25519,
 * HKDF-SHA256, AES-128-GCM), bound to the roster, dealer and recipient. A key is the sum of the qualified dealers'
 * constant terms, and a share is the sum of the values received. Each member announces one encryption key per dealer,
 * and a complaint discloses the matching private key. That replaces the justification round, like the disputes of
 * ETHDKG. A dealer signs the roster digest and its index with each constant term, so it cannot choose a commitment
 * that cancels the others'. The comparison of the genesis digest and a quorum of signed results replace the broadcast
 * channel.
 *
 * <p>Gennaro, Jarecki, Krawczyk and Rabin showed that Joint-Feldman's public key is not uniform: a faulty member can
 * decide whether to be excluded after it has seen the other commitments. That lets it choose among keys, but each of
 * them contains every honest dealer's unknown secret. Nauset needs only that signatures are unforgeable and unique.
 * For BLS, a forgery under the sum of an honest key and a known offset gives a forgery under the honest key, and the
 * beacon of a round is unpredictable for the same reason. Gurkan et al. ("Aggregatable Distributed Key Generation")
 * prove that Joint-Feldman yields secure threshold BLS. The variant here, with a quorum as its threshold and with its
 * repair step, has no proof of its own.
 */
@NullMarked
package org.nauset.admin.ceremony.dkg;

import org.jspecify.annotations.NullMarked;
