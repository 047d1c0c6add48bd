package org.nauset.gateway.internal.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

class TagsTest {
    private static final String UUID = "eb6305c9-1f7f-49de-aed0-16487c27b42d";

    @ParameterizedTest
    @CsvSource({
        "invoice-7, invoice-7: pay 100 EUR to 42, true",
        "invoice-7, pay invoice-70, false",
        "invoice, pay invoice-7, false",
        "100, pay 100 EUR, false",
        "pay, pay 100 EUR, true",
        "a:1, a:1, false",
        UUID + ", <a_word_that_is_longer_than_the_identifier>" + UUID + "</a>, true",
        UUID + ", 00000000-0000-0000-0000-000000000000 " + UUID + ", false"
    })
    void payloadHasAtMostOneReference(String key, String payload, boolean expected) {
        assertThat(Tags.isReference(key, Bytes.wrap(payload.getBytes(StandardCharsets.US_ASCII))))
                .isEqualTo(expected);
    }

    @Test
    void receiptGivesTheKindOfATag() {
        for (Tags.Kind kind : Tags.Kind.values()) {
            for (int index = 0; index < 20; index++) {
                Bytes tag = Tags.createTag(kind, Digest.ZERO, "k" + index);
                assertThat(Tags.findKind(createLeaf(EntryKind.CANCELLATION, tag)))
                        .isEqualTo(kind);
                assertThat(Tags.findKind(createLeaf(EntryKind.INSTRUCTION, tag)))
                        .isNull();
            }
        }
        assertThat(Tags.findKind(createLeaf(EntryKind.CANCELLATION, Bytes.EMPTY)))
                .isNull();
        assertThat(Tags.findKind(createLeaf(EntryKind.CANCELLATION, Envelope.EXPIRY_MARKER)))
                .isNull();
    }

    /** Later releases must recognize the tags that are in the order. */
    @Test
    void encodingIsStable() {
        assertThat(Tags.createTag(Tags.Kind.KEY, Digest.ZERO, "invoice-7").toHex())
                .isEqualTo("cd436857325b9a25d203f0bf69ccab57c978cacd7045c8536b30ef2cc7c8b06a");
        assertThat(Tags.createTag(Tags.Kind.CANCELLATION, Digest.ZERO, "invoice-7")
                        .toHex())
                .isEqualTo("5e079c290231511369dedb39f638356890e2e12226b55bf4f1584f20af4c3b00");
    }

    private static EntryLeaf createLeaf(EntryKind kind, Bytes payload) {
        return new EntryLeaf(0, kind, 0, Digest.ZERO, 0, 0, EntryLeaf.computePayloadDigest(payload));
    }
}
