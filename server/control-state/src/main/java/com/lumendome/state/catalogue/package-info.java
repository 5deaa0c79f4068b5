/** Which shows are published, in what order, and when they have showings. */
@NullMarked
package com.lumendome.state.catalogue;

import org.jspecify.annotations.NullMarked;
