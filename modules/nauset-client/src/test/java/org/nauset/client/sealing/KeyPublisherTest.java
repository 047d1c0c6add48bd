package org.nauset.client.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.TIMEOUT;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.fake.Behavior;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.sealing.Keyring;

class KeyPublisherTest extends SealingFixture {
    private KeyPublisher publisher;
    private Keyring keyring;

    @BeforeEach
    void createPublisher() {
        publisher = new KeyPublisher(cluster.getContext(), cluster.getMemberCredentials(1));
        keyring = keyrings.openKeyring(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"HONEST", "CENSOR", "SILENT", "FALSE_OVERLOAD"})
    void publishesTheUnpublishedKeyWhateverTheOwnValidatorDoes(Behavior behavior) {
        cluster.getValidator(1).setBehavior(behavior);
        Bytes publicKey = keyring.createKey();

        assertThat(publisher.publishKey(keyring, false, TIMEOUT))
                .isEqualTo(new KeyPublisher.PublishedKey(new KeyPublication(1, publicKey, false), 3));
        assertThat(keyring.listPublicKeys()).containsExactly(publicKey);
    }

    @Test
    void aNamedKeyIsSafeToRepeatAndNeverReturnsAfterItsReplacement() {
        Bytes firstKey =
                publisher.publishKey(keyring, false, TIMEOUT).publication().publicKey();
        assertThat(publisher.publishKey(keyring, firstKey, false, TIMEOUT).directoryVersion())
                .isEqualTo(3);

        Bytes secondKey =
                publisher.publishKey(keyring, false, TIMEOUT).publication().publicKey();
        assertThat(keyring.listPublicKeys()).containsExactlyInAnyOrder(firstKey, secondKey);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(publisher.publishKey(keyring, secondKey, true, TIMEOUT))
                    .isEqualTo(new KeyPublisher.PublishedKey(new KeyPublication(1, secondKey, true), 5));
        }
        assertThatThrownBy(() -> publisher.publishKey(keyring, firstKey, false, TIMEOUT))
                .hasMessageContaining("a later key has replaced it");
    }

    @Test
    void refusesAnAmbiguousKeyringAndAKeyThatItLacks() {
        Bytes publicKey = keyring.createKey();
        assertThatThrownBy(() -> publisher.publishKey(keyring, true, TIMEOUT)).hasMessageContaining("may be stolen");
        keyring.createKey();

        assertThatThrownBy(() -> publisher.publishKey(keyring, false, TIMEOUT))
                .hasMessageContainingAll(publicKey.toHex(), "--public-key");
        assertThatThrownBy(() -> publisher.publishKey(keyrings.openKeyring(3), publicKey, false, TIMEOUT))
                .hasMessageContaining("the keyring lacks the private key");
    }

    /** A validator sees a publication before it is final, and its member can publish the same public key first. */
    @Test
    void aCopyOfTheUnpublishedKeyCausesNoRotationToAKeyThatTheReadersLack() {
        Bytes publicKey = keyring.createKey();
        cluster.orderEnvelope(Envelope.signKeyPublication(
                cluster.getContext().getSigningContext(),
                cluster.getMemberCredentials(3).getKey(),
                0,
                new KeyPublication(3, publicKey, false)));

        assertThatThrownBy(() -> publisher.publishKey(keyring, false, TIMEOUT))
                .hasMessageContainingAll(publicKey.toHex(), "memberIndex=3", "--public-key");
        assertThat(keyring.listPublicKeys()).containsExactly(publicKey);
        assertThat(publisher.publishKey(keyring, publicKey, false, TIMEOUT).publication())
                .isEqualTo(new KeyPublication(1, publicKey, false));
        assertThat(publisher.publishKey(keyring, false, TIMEOUT).directoryVersion())
                .isEqualTo(5);
    }

    @Test
    void reportsThatAConcurrentPublicationHasWon() {
        KeyPublication other = new KeyPublication(1, keyrings.openKeyring(3).createKey(), false);
        Envelope envelope = Envelope.signKeyPublication(
                cluster.getContext().getSigningContext(),
                cluster.getMemberCredentials(1).getKey(),
                0,
                other);
        AtomicBoolean isOrdered = new AtomicBoolean();
        cluster.getValidators()
                .forEach(validator -> validator.envelopeListener = received -> {
                    if (!isOrdered.getAndSet(true)) {
                        cluster.orderEnvelope(envelope);
                    }
                });

        assertThatThrownBy(() -> publisher.publishKey(keyring, false, TIMEOUT))
                .hasMessageContainingAll("became final first", other.publicKey().toHex());
    }
}
