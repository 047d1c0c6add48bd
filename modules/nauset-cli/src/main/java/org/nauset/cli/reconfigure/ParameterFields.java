package org.nauset.cli.reconfigure;

import java.math.BigInteger;
import java.util.Map;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Protocol parameters by their names in the genesis file. */
final class ParameterFields {
    private ParameterFields() {}

    static Map<String, Object> listFields(ProtocolParameters parameters) {
        return JsonDocuments.parseFields(JsonDocuments.formatDocument(parameters, false));
    }

    /** @throws IllegalArgumentException if a name is unknown or a value is invalid */
    static ProtocolParameters replaceFields(ProtocolParameters parameters, Map<String, String> replacements) {
        Map<String, Object> fields = listFields(parameters);
        replacements.forEach((name, text) -> fields.put(
                name, fields.get(name) instanceof Number && text.matches("-?\\d+") ? new BigInteger(text) : text));
        return JsonDocuments.parseDocument(JsonDocuments.formatDocument(fields, false), ProtocolParameters.class);
    }
}
