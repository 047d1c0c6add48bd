package org.nauset.admin.ceremony;

import org.nauset.admin.ceremony.dkg.DealerStatus;

/** The ways in which a dealer misbehaves, with the expected decision. */
enum CeremonyFault {
    NO_DEALING(DealerStatus.NO_DEALING),
    TRUNCATED_FILE(DealerStatus.NO_DEALING),
    CONFLICTING_DEALINGS(DealerStatus.CONFLICTING_DEALINGS),
    WRONG_BEACON_SHARE(DealerStatus.INVALID_SHARES),
    WRONG_CHECKPOINT_SHARE(DealerStatus.INVALID_SHARES),
    UNDECRYPTABLE_SHARES(DealerStatus.INVALID_SHARES),
    EMPTY_SHARES(DealerStatus.INVALID_SHARES),
    MALFORMED_CONTENT(DealerStatus.MALFORMED_DEALING),
    MISSING_RECIPIENT(DealerStatus.MALFORMED_DEALING),
    WRONG_DEGREE(DealerStatus.MALFORMED_DEALING),
    POINT_OFF_CURVE(DealerStatus.MALFORMED_DEALING),
    COPIED_COMMITMENT(DealerStatus.MALFORMED_DEALING),
    FALSE_COMPLAINTS(DealerStatus.QUALIFIED),
    COMPLAINT_WITH_WRONG_KEY(DealerStatus.QUALIFIED);

    final DealerStatus expectedStatus;

    CeremonyFault(DealerStatus expectedStatus) {
        this.expectedStatus = expectedStatus;
    }
}
