/** The cluster file, and YAML reading whose errors name the line and the cause. */
@NullMarked
package com.lumendome.config;

import org.jspecify.annotations.NullMarked;
