/** The control log, as its parts and their users see it: one replicated order of changes. */
@NullMarked
package com.lumendome.control;

import org.jspecify.annotations.NullMarked;
