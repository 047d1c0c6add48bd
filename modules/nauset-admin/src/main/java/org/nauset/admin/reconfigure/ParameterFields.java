package org.nauset.admin.reconfigure;

import java.math.BigInteger;
import java.util.Map;
import org.nauset.admin.CommandException;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Protocol parameters by their names in the genesis file. */
public final class ParameterFields {
    private ParameterFields() {}

    static Map<String, Object> listFields(ProtocolParameters parameters) {
        return JsonDocuments.parseFields(JsonDocuments.formatDocument(parameters, false));
    }

    /** @throws CommandException if a name is unknown or a value is invalid */
    public static ProtocolParameters replaceFields(ProtocolParameters parameters, Map<String, String> replacements) {
        Map<String, Object> fields = listFields(parameters);
        replacements.forEach((name, text) -> {
            if (!fields.containsKey(name)) {
                throw new CommandException("--set: name=" + name + "; expected one of " + fields.keySet());
            }
            fields.put(
                    name, fields.get(name) instanceof Number && text.matches("-?\\d+") ? new BigInteger(text) : text);
        });
        try {
            return JsonDocuments.parseDocument(JsonDocuments.formatDocument(fields, false), ProtocolParameters.class);
        } catch (IllegalArgumentException exception) {
            throw new CommandException("--set: " + exception.getMessage(), exception);
        }
    }
}
