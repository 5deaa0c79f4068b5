/** Lists the parts of the control log. */
@NullMarked
package com.lumendome.state;

import org.jspecify.annotations.NullMarked;
