package org.nauset.protocol.file;

import java.lang.annotation.ElementType;
import java.lang.annotation.Repeatable;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Describes a key that the annotated type reads from a {@link ConfigFile}, for docs/reference/settings.md. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@Repeatable(Setting.Container.class)
public @interface Setting {
    String key();

    /** A test compares a boolean, a number or a size such as "64 MiB" with the actual default. */
    String defaultValue() default "none";

    /** Markdown. */
    String description();

    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.TYPE)
    @interface Container {
        Setting[] value();
    }
}
