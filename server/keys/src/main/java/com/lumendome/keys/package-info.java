/** Certificates, tickets and the operator credential. */
@NullMarked
package com.lumendome.keys;

import org.jspecify.annotations.NullMarked;
