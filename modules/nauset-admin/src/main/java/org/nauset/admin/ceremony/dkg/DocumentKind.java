package org.nauset.admin.ceremony.dkg;

/** The kinds of signed documents. A signature covers the kind, so a document is never valid as another kind. */
public enum DocumentKind {
    ANNOUNCEMENT,
    DEALING,
    COMPLAINT,
    RESULT,
    REPAIR,
    INSTALLATION
}
