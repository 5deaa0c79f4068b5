/** The commands that run one node. */
@NullMarked
package com.lumendome.cli.nodes;

import org.jspecify.annotations.NullMarked;
