/** A running node: its life, its configuration, its status and its metrics. */
@NullMarked
package com.lumendome.node;

import org.jspecify.annotations.NullMarked;
