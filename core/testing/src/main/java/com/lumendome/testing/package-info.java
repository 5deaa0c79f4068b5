/** What the tests of all modules share. */
@NullMarked
package com.lumendome.testing;

import org.jspecify.annotations.NullMarked;
