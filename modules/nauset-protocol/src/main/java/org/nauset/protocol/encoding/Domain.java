package org.nauset.protocol.encoding;

import java.nio.charset.StandardCharsets;

/** The tag that starts every hashed or signed structure, so that no encoding is valid as another kind. */
public enum Domain {
    GENESIS("genesis"),
    CLIENT_ID("client-id"),
    MEMBER_ID("member-id"),
    ENVELOPE("envelope"),
    ENVELOPE_LINK("link"),
    DEADLINE_LINK("deadline-link"),
    V4_LINK("link4"),
    PAYLOAD("payload"),
    UNIT("unit"),
    UNIT_PAYLOAD("unit-payload"),
    V4_UNIT_PAYLOAD("unit-payload4"),
    PARENTS("parents"),
    BEACON("beacon"),
    ALERT("alert"),
    BATCH("batch"),
    LEAF("leaf"),
    NODE("node"),
    INBOX("inbox"),
    INBOX_ENTRIES("inbox-entries"),
    DIRECTORY("directory"),
    SEAL("seal"),
    EPHEMERAL("ephemeral"),
    CONTENT("content"),
    KEY_BLOCK("key-block"),
    BLOCK("block"),
    CHECKPOINT("checkpoint"),
    SNAPSHOT("snapshot"),
    TLS_ENDORSEMENT("tls-endorsement"),
    CLIENT_AUTHENTICATION("client-authentication"),
    REQUEST_SECRET("request-secret"),
    REQUEST_SECRET_ID("request-secret-id"),
    REQUEST_KEY("request-key"),
    REQUEST_CONTENT("request-content"),
    CEREMONY("ceremony"),
    ANNOUNCEMENT("announcement"),
    CONTROL_RECORD("control-record"),
    CONTROL_SIGNATURES("control-signatures"),
    CONTROL_BATCH("control-batch"),
    DEALING("dealing"),
    DEALING_REQUEST("dealing-request"),
    COMMITMENTS("commitments"),
    SIGNING_CLAIM("signing-claim"),
    FINAL_SIGNING_CLAIM("final-signing-claim"),
    SIGNED_ROUND("signed-round");

    @SuppressWarnings("ImmutableEnumChecker") // Bytes is immutable.
    private final Bytes tag;

    Domain(String name) {
        tag = Bytes.wrap(("nauset." + name + "\0").getBytes(StandardCharsets.US_ASCII));
    }

    /** ASCII "nauset.", the name and a zero byte. */
    public Bytes getTag() {
        return tag;
    }
}
