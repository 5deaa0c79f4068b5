/** The control log: one replicated order for revocations and the catalogue. */
@NullMarked
package com.lumendome.node.control;

import org.jspecify.annotations.NullMarked;
