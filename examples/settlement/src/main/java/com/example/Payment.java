package com.example;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The payload {@code REFERENCE,CREDITOR,CENTS}. The creditor is a member index, and the debtor is the gateway's member. */
record Payment(String reference, int creditorIndex, long cents) {
    private static final Pattern FORMAT = Pattern.compile("([A-Za-z0-9-]{1,64}),([0-9]{1,4}),([0-9]{1,12})");

    static Optional<Payment> parseText(String text) {
        return Optional.of(FORMAT.matcher(text))
                .filter(Matcher::matches)
                .map(match ->
                        new Payment(match.group(1), Integer.parseInt(match.group(2)), Long.parseLong(match.group(3))));
    }
}
